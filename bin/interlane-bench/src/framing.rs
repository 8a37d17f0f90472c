//! Length-prefixed values between the runner's processes.

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const FORMAT_VERSION: u8 = 2;
const MAX_VALUE_BYTES: u64 = 4 << 30;

/// A stream of values.
pub struct Framed<S>(pub S);

impl<S: AsyncWrite + Unpin> Framed<S> {
    /// Sends one value.
    pub async fn send_value(&mut self, value: &impl BorshSerialize) -> Result<()> {
        let bytes = codec::encode_versioned(FORMAT_VERSION, value);
        let length = (bytes.len() as u64).to_be_bytes();
        Ok(self.0.write_all_buf(&mut bytes::Buf::chain(&length[..], &bytes[..])).await?)
    }
}

impl<S: AsyncRead + Unpin> Framed<S> {
    /// Receives one value.
    pub async fn receive_value<T: BorshDeserialize>(&mut self) -> Result<T> {
        let length = self.0.read_u64().await.context("the other process closed the connection")?;
        ensure!(length <= MAX_VALUE_BYTES, "a process sent {length} bytes, the maximum is {MAX_VALUE_BYTES}");
        let mut bytes = Vec::new();
        (&mut self.0).take(length).read_to_end(&mut bytes).await?;
        Ok(codec::decode_versioned(FORMAT_VERSION, &bytes)?)
    }
}
