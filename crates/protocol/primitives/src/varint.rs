//! LEB128 integers, each with exactly one encoding.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::BorshDeserialize;

/// The bytes of `u128::MAX`.
const MAX_BYTES: usize = 19;

pub fn write_varint(writer: &mut impl Write, value: impl Into<u128>) -> Result<()> {
    let (mut value, mut bytes, mut length) = (value.into(), [0; MAX_BYTES], 0);
    while value >= 0x80 {
        bytes[length] = value as u8 | 0x80;
        (value, length) = (value >> 7, length + 1);
    }
    bytes[length] = value as u8;
    writer.write_all(&bytes[..=length])
}

/// Refuses a value that does not fit `T`, and trailing zero groups.
pub fn read_varint<T: TryFrom<u128>>(reader: &mut impl Read) -> Result<T> {
    let create_error = || Error::new(ErrorKind::InvalidData, "an integer is too large or not in its shortest form");
    let mut value = 0;
    for shift in (0..u128::BITS).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        let group = u128::from(byte & 0x7f);
        if (group << shift) >> shift != group || (byte == 0 && shift > 0) {
            break;
        }
        value |= group << shift;
        if byte < 0x80 {
            return T::try_from(value).map_err(|_| create_error());
        }
    }
    Err(create_error())
}
