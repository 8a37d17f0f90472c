/** Values that a user typed, and text that a node or a contract chose. */

import { getAddress, type Address, type Hash, type Hex } from "viem";

/** Escapes the characters that can rewrite a terminal or reorder a line. */
export function escapeText(text: string): string {
  const escapeCharacter = (character: string) => `\\u{${character.charCodeAt(0).toString(16)}}`;
  return text.replace(/[\p{Cc}\p{Zl}\p{Zp}\p{Bidi_Control}]/gu, escapeCharacter);
}

const removePrefix = (text: string): string => String(text).trim().replace(/^0x/i, "");

function parseDigits(parameter: string, text: string, digitCount: number): string {
  const digits = removePrefix(text);
  if (digits.length === digitCount && /^[\da-f]*$/i.test(digits)) return digits;
  throw new RangeError(`invalid ${parameter} ${escapeText(String(text))}: expected ${digitCount} hexadecimal digits`);
}

/** Parses the bytes in `parameter`. viem itself would encode them as text without `0x`, and pad an odd digit count. */
export function parseBytes(parameter: string, text: string): Hex {
  const digits = removePrefix(text).toLowerCase();
  if (digits.length % 2 === 0 && !/[^\da-f]/.test(digits)) return `0x${digits}`;
  throw new RangeError(`invalid ${parameter}: expected an even number of hexadecimal digits`);
}

export function parseHash(text: string): Hash {
  return `0x${parseDigits("hash", text, 64).toLowerCase()}`;
}

/** Parses the address in `parameter`. Mixed case is an EIP-55 checksum, and must be right. */
export function parseAddress(parameter: string, text: string): Address {
  const digits = parseDigits(parameter, text, 40);
  const address = getAddress(`0x${digits.toLowerCase()}`);
  if ([digits.toLowerCase(), digits.toUpperCase(), address.slice(2)].includes(digits)) return address;
  throw new RangeError(`invalid ${parameter} 0x${digits}: its EIP-55 checksum is wrong, which suggests a typing error`);
}
