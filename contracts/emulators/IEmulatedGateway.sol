// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

/// @notice What only the gateway's emulation has: the effects of an arriving entry. The gateway must be the caller.
interface IEmulatedGateway {
    /// @notice A message, on its destination or back on its source.
    // solhint-disable-next-line gas-struct-packing
    struct Entry {
        bytes32 id;
        /// The other chain.
        uint64 peer;
        uint64 nonce;
        address sender;
        address recipient;
        address asset;
        uint256 amount;
        /// Of the recipient's call, or of the sender's callback.
        uint64 gasLimit;
        bool isExpired;
        bytes32 referenceId;
        bytes payload;
    }

    /// @notice Pays and calls the recipient, and reverts as the recipient does. A native amount is `msg.value`.
    function emulateDelivery(Entry calldata entry) external payable;

    /// @notice Pays the sender back, and runs its callback. A native amount is `msg.value`.
    function emulateReturn(Entry calldata entry) external payable;
}
