// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

/// @title The callback of a contract that uses `sendWithCallback`
interface IReturnCallback {
    /// @notice Called by the gateway after `amount` is back in this contract's balance. A revert does not undo that
    /// payment, and the call is not repeated. Check that `msg.sender` is the gateway.
    /// @param expired True if the message expired, false if its call reverted.
    function onMessageReturned(bytes32 messageId, uint64 destination, address asset, uint256 amount, bool expired)
        external;
}
