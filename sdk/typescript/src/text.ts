/** Values that a user typed, and text that a node or a contract chose. */

import { getAddress, type Address, type Hash, type Hex } from "viem";
import { gatewayAddress } from "./abi.js";

const LAST_PRECOMPILE = 0x100n;
/** The address of every present or future token is this, followed by its 16-bit index. */
const ASSET_ADDRESS_PREFIX = 0xa55e70n;

/** Escapes the characters that can rewrite a terminal, reorder a line or hide in it. */
export function escapeText(text: string): string {
  const escapeCharacter = (character: string) => `\\u{${character.codePointAt(0)!.toString(16)}}`;
  return text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, escapeCharacter);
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

/** Returns whether nobody can spend from `address`. */
export function isReservedAddress(address: Address): boolean {
  const value = BigInt(address);
  const isToken = value >> 16n === ASSET_ADDRESS_PREFIX && (value & 0xffffn) > 0n;
  return value <= LAST_PRECOMPILE || value === BigInt(gatewayAddress) || isToken;
}
