//! A trailing field that leaves the bytes and hashes of released values unchanged.
//!
//! The field is omitted while it equals its default. The top bit of the value's first integer flags its presence.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// A field whose encoding starts with an integer that never has its top bit set.
pub trait FlagCarrier: Sized {
    /// Writes the field with `flag` in that bit.
    fn serialize_with_flag(&self, flag: bool, writer: &mut impl Write) -> Result<()>;

    /// Reads the field and its flag.
    fn deserialize_with_flag(reader: &mut impl Read) -> Result<(Self, bool)>;
}

impl FlagCarrier for u64 {
    fn serialize_with_flag(&self, flag: bool, writer: &mut impl Write) -> Result<()> {
        (self | (u64::from(flag) << 63)).serialize(writer)
    }

    fn deserialize_with_flag(reader: &mut impl Read) -> Result<(Self, bool)> {
        let value = u64::deserialize_reader(reader)?;
        Ok((value & (u64::MAX >> 1), value >> 63 == 1))
    }
}

impl<T: BorshSerialize + BorshDeserialize> FlagCarrier for Option<T> {
    fn serialize_with_flag(&self, flag: bool, writer: &mut impl Write) -> Result<()> {
        (u8::from(self.is_some()) | (u8::from(flag) << 7)).serialize(writer)?;
        self.iter().try_for_each(|value| value.serialize(writer))
    }

    fn deserialize_with_flag(reader: &mut impl Read) -> Result<(Self, bool)> {
        let tag = u8::deserialize_reader(reader)?;
        let value = match tag & (u8::MAX >> 1) {
            0 => None,
            1 => Some(T::deserialize_reader(reader)?),
            _ => return Err(Error::new(ErrorKind::InvalidData, format!("invalid option tag {tag}"))),
        };
        Ok((value, tag >> 7 == 1))
    }
}

impl<T: BorshSerialize + BorshDeserialize> FlagCarrier for Vec<T> {
    fn serialize_with_flag(&self, flag: bool, writer: &mut impl Write) -> Result<()> {
        (self.len() as u32 | (u32::from(flag) << 31)).serialize(writer)?;
        self.iter().try_for_each(|value| value.serialize(writer))
    }

    fn deserialize_with_flag(reader: &mut impl Read) -> Result<(Self, bool)> {
        let length = u32::deserialize_reader(reader)?;
        let values = (0..length & (u32::MAX >> 1)).map(|_| T::deserialize_reader(reader));
        Ok((values.collect::<Result<_>>()?, length >> 31 == 1))
    }
}

impl FlagCarrier for String {
    fn serialize_with_flag(&self, flag: bool, writer: &mut impl Write) -> Result<()> {
        (self.len() as u32 | (u32::from(flag) << 31)).serialize(writer)?;
        writer.write_all(self.as_bytes())
    }

    fn deserialize_with_flag(reader: &mut impl Read) -> Result<(Self, bool)> {
        let (bytes, flag) = Vec::deserialize_with_flag(reader)?;
        Ok((Self::from_utf8(bytes).map_err(|error| Error::new(ErrorKind::InvalidData, error))?, flag))
    }
}

impl FlagCarrier for bool {
    fn serialize_with_flag(&self, flag: bool, writer: &mut impl Write) -> Result<()> {
        self.then_some(()).serialize_with_flag(flag, writer)
    }

    fn deserialize_with_flag(reader: &mut impl Read) -> Result<(Self, bool)> {
        Option::<()>::deserialize_with_flag(reader).map(|(value, flag)| (value.is_some(), flag))
    }
}

/// Returns whether an extension is omitted.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Refuses a flagged extension that equals its default, so that every value has one encoding.
pub fn deserialize_extension<T: BorshDeserialize + Default + PartialEq>(
    is_present: bool,
    reader: &mut impl Read,
) -> Result<T> {
    let extension = if is_present { T::deserialize_reader(reader)? } else { T::default() };
    if is_present && is_default(&extension) {
        return Err(Error::new(ErrorKind::InvalidData, "the extension is flagged but empty"));
    }
    Ok(extension)
}

/// Implements borsh for a struct, given all of its fields in the order of their encoding.
///
/// A field in brackets precedes the one that carries the flag.
#[macro_export]
macro_rules! implement_extended_borsh {
    ($name:ident { $([$prefix:ident])? $first:ident $(, $field:ident)* } extension: $extension:ident) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let is_present = !$crate::extension::is_default(&self.$extension);
                $(borsh::BorshSerialize::serialize(&self.$prefix, writer)?;)?
                $crate::extension::FlagCarrier::serialize_with_flag(&self.$first, is_present, writer)?;
                $(borsh::BorshSerialize::serialize(&self.$field, writer)?;)*
                if is_present { borsh::BorshSerialize::serialize(&self.$extension, writer) } else { Ok(()) }
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                $(let $prefix = borsh::BorshDeserialize::deserialize_reader(reader)?;)?
                let ($first, is_present) = $crate::extension::FlagCarrier::deserialize_with_flag(reader)?;
                Ok(Self {
                    $($prefix,)?
                    $first,
                    $($field: borsh::BorshDeserialize::deserialize_reader(reader)?,)*
                    $extension: $crate::extension::deserialize_extension(is_present, reader)?,
                })
            }
        }
    };
}

pub use implement_extended_borsh;
