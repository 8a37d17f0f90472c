//! A request that stays encoded until its receiver has authorized the sender, or has a thread for it.

use std::io::{self, Read, Write};
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec;

use crate::{Method, RequestError};

/// The encoding of a request `M`. Decoded, a list of short elements can take 30 times as much memory.
pub struct Undecoded<M> {
    pub bytes: Vec<u8>,
    marker: PhantomData<M>,
}

impl<M: Method> Undecoded<M> {
    /// Decodes the request.
    pub fn decode(&self) -> Result<M, RequestError> {
        codec::decode(&self.bytes).map_err(|error| RequestError::Invalid(error.to_string()))
    }
}

impl<M: Method> Method for Undecoded<M> {
    const ID: u16 = M::ID;
    const NAME: &'static str = M::NAME;
    type Response = M::Response;
}

impl<M> BorshSerialize for Undecoded<M> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.bytes)
    }
}

impl<M> BorshDeserialize for Undecoded<M> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| Self { bytes, marker: PhantomData })
    }
}
