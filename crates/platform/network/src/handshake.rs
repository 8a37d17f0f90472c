//! Turns a socket into an authenticated, encrypted stream of records, with `commonware-stream`.

use std::{
    convert::Infallible,
    io,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bytes::{Buf, BytesMut};
use commonware_cryptography::{ChaCha20Poly1305, ed25519, handshake::sake::Version};
use commonware_runtime::IoBufs;
use commonware_stream::{SakeCups, Upgrader, cups, sake::Sake};
use interlane_primitives::{NetworkId, NodeId, NodeKey};
use interlane_runtime::{Runtime, Socket, SocketReader, SocketWriter};
use interlane_wire::WIRE_VERSION;
use rand::{RngCore, rngs::StdRng};

use crate::frame::MAX_RECORD_BYTES;

/// Covers the TCP connection and the handshake, which take two and a half round trips together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const READ_BUFFER_BYTES: usize = 64 << 10;
const MIN_READ_BYTES: usize = 4 << 10;

pub(crate) struct Session {
    pub sender: cups::Sender<ChaCha20Poly1305, Sink>,
    pub receiver: cups::Receiver<ChaCha20Poly1305, Stream>,
}

#[derive(Clone)]
pub(crate) struct Identity {
    pub runtime: Runtime,
    pub network_id: NetworkId,
    pub key: NodeKey,
}

impl Identity {
    pub async fn dial(&self, peer: NodeId, address: &str) -> io::Result<Session> {
        let public_key = peer.to_public_key().ok_or_else(|| io::Error::other("the id is not an Ed25519 key"))?;
        let handshake = async {
            let (stream, sink) = adapt_socket(self.runtime.connect(address).await?);
            let (upgrader, context, namespace) = self.prepare_handshake();
            let result = upgrader.dial(context, &namespace, MAX_RECORD_BYTES, public_key, stream, sink).await;
            let (sender, receiver) = result.map_err(|error| {
                io::Error::other(format!(
                    "handshake failed ({error}); the peer may have another key, genesis or wire version"
                ))
            })?;
            Ok(Session { sender, receiver })
        };
        self.runtime.timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::other)?
    }

    pub async fn accept(&self, socket: Socket) -> io::Result<(NodeId, Session)> {
        let (stream, sink) = adapt_socket(socket);
        let (upgrader, context, namespace) = self.prepare_handshake();
        let handshake = upgrader.listen(context, &namespace, MAX_RECORD_BYTES, |_| async { true }, stream, sink);
        let result = self.runtime.timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::other)?;
        let (public_key, sender, receiver) = result.map_err(io::Error::other)?;
        Ok((NodeId::from(&public_key), Session { sender, receiver }))
    }

    fn prepare_handshake(&self) -> (SakeCups<ed25519::PrivateKey, ChaCha20Poly1305>, HandshakeContext, Vec<u8>) {
        let sake = Sake {
            signer: self.key.as_private_key().clone(),
            synchrony_bound: HANDSHAKE_TIMEOUT,
            max_handshake_age: HANDSHAKE_TIMEOUT,
            version: Version::V1,
        };
        let context = HandshakeContext { runtime: self.runtime.clone(), rng: self.runtime.create_rng() };
        let namespace = [b"interlane-transport", &[WIRE_VERSION][..], self.network_id.0.as_slice()].concat();
        (cups::Cups::new(sake, cups::Version::V0), context, namespace)
    }
}

fn adapt_socket(socket: Socket) -> (Stream, Sink) {
    (Stream { reader: socket.reader, buffer: BytesMut::new() }, Sink(socket.writer))
}

pub(crate) struct Sink(SocketWriter);

impl commonware_runtime::Sink for Sink {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), commonware_runtime::Error> {
        let mut buffers = buffers.into();
        Ok(self.0.write_all(buffers.copy_to_bytes(buffers.remaining())).await?)
    }
}

pub(crate) struct Stream {
    reader: SocketReader,
    buffer: BytesMut,
}

impl commonware_runtime::Stream for Stream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, commonware_runtime::Error> {
        while self.buffer.len() < length {
            if self.buffer.capacity() < length.max(self.buffer.len() + MIN_READ_BYTES) {
                self.buffer.reserve(length + READ_BUFFER_BYTES);
            }
            if self.reader.read(&mut self.buffer).await? == 0 {
                return Err(commonware_runtime::Error::Closed);
            }
        }
        Ok(self.buffer.split_to(length).freeze().into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        &self.buffer[..self.buffer.len().min(max_length)]
    }
}

/// Its clock is constant, so that nodes with wrong wall clocks still connect. A replayed first message cannot complete
/// a handshake, because both sides prove knowledge of fresh ephemeral keys; a timestamp only rejects it sooner.
struct HandshakeContext {
    runtime: Runtime,
    rng: StdRng,
}

impl commonware_runtime::Clock for HandshakeContext {
    fn current(&self) -> SystemTime {
        UNIX_EPOCH
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.runtime.sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.runtime.sleep(deadline.duration_since(UNIX_EPOCH).unwrap_or_default())
    }
}

impl governor::clock::Clock for HandshakeContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        UNIX_EPOCH
    }
}

impl governor::clock::ReasonablyRealtime for HandshakeContext {}

impl rand_core::TryRng for HandshakeContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.rng.next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.rng.next_u64())
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.rng.fill_bytes(destination);
        Ok(())
    }
}

impl rand_core::TryCryptoRng for HandshakeContext {}
