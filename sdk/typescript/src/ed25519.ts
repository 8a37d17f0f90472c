/** Ed25519 verification by the rules of ZIP 215, which the validators follow. */

import { ed25519 } from "@noble/curves/ed25519";
import { bytesToNumberLE, concatBytes } from "@noble/curves/utils";
import { sha512 } from "@noble/hashes/sha2";

const { Point } = ed25519;

/** `ed25519.verify` hashes the points encoded anew, and so refuses a valid signature with a non-canonical one. */
export function verifySignature(signature: Uint8Array, message: Uint8Array, publicKey: Uint8Array): boolean {
  const [nonceBytes, scalar] = [signature.subarray(0, 32), bytesToNumberLE(signature.subarray(32))];
  const challenge = Point.Fn.create(bytesToNumberLE(sha512(concatBytes(nonceBytes, publicKey, message))));
  try {
    const [noncePoint, keyPoint] = [nonceBytes, publicKey].map((bytes) => Point.fromBytes(bytes, true));
    const difference = noncePoint.add(keyPoint.multiplyUnsafe(challenge)).subtract(Point.BASE.multiplyUnsafe(scalar));
    return difference.clearCofactor().is0();
  } catch {
    // A point is not on the curve, or `scalar` is not below the group order.
    return false;
  }
}
