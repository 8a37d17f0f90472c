//! Protocol values inside JSON.

use alloy_primitives::Bytes;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A value whose JSON form is the hexadecimal string of its canonical encoding, which is what proofs hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Serialize::serialize(&Bytes::from(codec::encode(&self.0)), serializer)
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Bytes = Deserialize::deserialize(deserializer)?;
        codec::decode(&bytes).map(Self).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodes_as_hexadecimal_borsh_and_rejects_trailing_bytes() {
        assert_eq!(serde_json::to_string(&Encoded(258u16)).unwrap(), r#""0x0201""#);
        assert_eq!(serde_json::from_str::<Encoded<u16>>(r#""0x0201""#).unwrap(), Encoded(258));
        let error = serde_json::from_str::<Encoded<u16>>(r#""0x020100""#).unwrap_err();
        assert!(error.to_string().contains("malformed u16"), "{error}");
    }
}
