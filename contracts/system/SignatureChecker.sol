// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

/// @notice What nodes run at a token's address when a call has a contract's signature, because a precompile cannot call a
/// contract. Only a new rules version can change its bytecode.
contract SignatureChecker {
    // solhint-disable no-inline-assembly, no-complex-fallback, payable-fallback, avoid-low-level-calls
    /// @notice Calls `signer` with `check`. If that accepts under ERC-1271, it repeats `tokenCall` as the token itself,
    /// which needs no signature. Otherwise it reverts with `refusal`.
    fallback(bytes calldata input) external returns (bytes memory output) {
        (address signer, bytes memory check, bytes memory tokenCall, bytes memory refusal) =
            abi.decode(input, (address, bytes, bytes, bytes));
        bool isSuccess;
        assembly {
            isSuccess := staticcall(gas(), signer, add(check, 32), mload(check), 0, 32)
            isSuccess := and(isSuccess, and(gt(returndatasize(), 31), eq(mload(0), shl(224, 0x1626ba7e))))
        }
        (isSuccess, output) = isSuccess ? address(this).call(tokenCall) : (false, refusal);
        if (!isSuccess) {
            assembly {
                revert(add(output, 32), mload(output))
            }
        }
    }
}
