// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {GATEWAY} from "./IGateway.sol";

/// @title An ERC-7786 recipient that also sees the asset and amount of each message
abstract contract MessageRecipient {
    struct Message {
        bytes32 id;
        uint64 source;
        address sender;
        address asset;
        uint256 amount;
    }

    error CallerIsNotGateway(address caller);

    modifier onlyGateway() {
        require(msg.sender == address(GATEWAY), CallerIsNotGateway(msg.sender));
        _;
    }

    function receiveMessage(bytes32, bytes calldata, bytes calldata payload)
        external
        payable
        onlyGateway
        returns (bytes4)
    {
        Message memory message;
        (message.id, message.source, message.sender,, message.asset, message.amount) = GATEWAY.getCurrentMessage();
        _handleMessage(message, payload);
        return this.receiveMessage.selector;
    }

    /// @dev The contract already holds `message.amount`. A revert hands it back to the sender.
    function _handleMessage(Message memory message, bytes calldata payload) internal virtual;
}
