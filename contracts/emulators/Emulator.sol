// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

/// @notice The code that a precompile appears to have. No node runs it: it is for tools that copy a chain's code and
/// storage into an EVM of their own. Contracts can read it, so only a new rules version can change its bytecode.
abstract contract Emulator {
    /// The first of the slots that nodes derive from the registry.
    uint256 internal constant REGISTRY_SLOT = 1 << 160;
    /// What a call keeps for its return.
    uint256 private constant RETURN_GAS = 600;
    /// The most that a call uses before `usesGas`.
    uint256 private constant ENTRY_GAS = 3000;

    /// Uses at least the precompile's gas for the call, with `operationGas`, so that a tool's estimate is sufficient.
    /// A call that has just the precompile's gas still succeeds.
    modifier usesGas(uint256 operationGas) {
        uint256 startGas = gasleft();
        _;
        burnGas(startGas, operationGas);
    }

    /// Ends a call that had `startGas`, as `usesGas` does.
    function burnGas(uint256 startGas, uint256 operationGas) internal view {
        uint256 requiredGas = 2100 + 8 * msg.data.length + operationGas;
        if (startGas + ENTRY_GAS < requiredGas) {
            // solhint-disable-next-line no-inline-assembly
            assembly {
                invalid()
            }
        }
        uint256 endGas = startGas > requiredGas + RETURN_GAS ? startGas - requiredGas : RETURN_GAS;
        // While a test has paused the metering, the gas never falls.
        for (uint256 previous = type(uint256).max; gasleft() < previous && gasleft() > endGas;) {
            previous = gasleft();
        }
    }

    function isTokenAddress(address account) internal pure returns (bool) {
        return uint160(account) >> 16 == 0xa55e70 && uint16(uint160(account)) > 0;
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
