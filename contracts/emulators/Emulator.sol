// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

/// @notice The code that a precompile appears to have. No node runs it: it is for tools that copy a chain's code and
/// storage into an EVM of their own. Contracts can read it, so only a new rules version can change its bytecode.
abstract contract Emulator {
    /// The first of the slots that nodes derive from the registry.
    uint256 internal constant REGISTRY_SLOT = 1 << 160;

    /// Uses at least the precompile's gas for the call, with `operationGas`, so that a tool's estimate is sufficient.
    modifier usesGas(uint256 operationGas) {
        uint256 startGas = gasleft();
        _;
        uint256 requiredGas = 2100 + 8 * msg.data.length + operationGas;
        // solhint-disable-next-line no-empty-blocks
        while (startGas - gasleft() < requiredGas) {}
    }

    function readSlot(uint256 slot) internal view returns (uint256 value) {
        // solhint-disable-next-line no-inline-assembly
        assembly {
            value := sload(slot)
        }
    }

    function writeSlot(uint256 slot, uint256 value) internal {
        // solhint-disable-next-line no-inline-assembly
        assembly {
            sstore(slot, value)
        }
    }
}
