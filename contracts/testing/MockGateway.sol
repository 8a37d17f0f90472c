// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {GatewayEmulator} from "../emulators/GatewayEmulator.sol";

/// @notice The part of Foundry's cheatcodes that the mock uses.
interface IMockCheatcodes {
    function chainId(uint256 id) external;
    function etch(address account, bytes calldata code) external;
    function store(address account, bytes32 slot, bytes32 value) external;
    function prank(address sender) external;
    function warp(uint256 timestamp) external;
    function allowCheatcodes(address account) external;
    function pauseGasMetering() external;
    function resumeGasMetering() external;
    function getChainId() external view returns (uint256);
}

IMockCheatcodes constant CHEATCODES = IMockCheatcodes(address(uint160(uint256(keccak256("hevm cheat code")))));

/// @notice The gateway of all chains of one `forge test`, with one queue for all their messages and returns.
contract MockGateway is GatewayEmulator {
    // solhint-disable avoid-low-level-calls
    /// @notice As in `interlane status`.
    enum Status {
        Unknown,
        Sent,
        Executed,
        Reverted,
        Returned,
        Expired,
        Refunded
    }

    mapping(bytes32 id => Status status) public statuses;
    mapping(bytes32 id => bytes data) public revertData;
    mapping(bytes32 id => Message message) private messages;
    bytes32 public lastMessageId;
    bytes32[] private queue;
    uint256 private relayedCount;

    error EmptyQueue();

    /// @notice Executes the oldest message or return of the queue, on its chain, and returns the message's id.
    function relayNext() external returns (bytes32 id) {
        id = getNextId();
        ++relayedCount;
        uint256 previousChain = CHEATCODES.getChainId();
        if (statuses[id] == Status.Sent) deliverMessage(id, messages[id]);
        else returnMessage(id, messages[id]);
        CHEATCODES.chainId(previousChain);
    }

    function getNextId() public view returns (bytes32) {
        if (countQueued() == 0) revert EmptyQueue();
        return queue[relayedCount];
    }

    function countQueued() public view returns (uint256) {
        return queue.length - relayedCount;
    }

    function getMessage(bytes32 id) external view returns (Message memory) {
        return messages[id];
    }

    function storeMessage(bytes32 id, Message memory message) internal override {
        // The real outbox is not storage, and costs the sender none.
        CHEATCODES.pauseGasMetering();
        (messages[id], statuses[id], lastMessageId) = (message, Status.Sent, id);
        queue.push(id);
        CHEATCODES.resumeGasMetering();
    }

    function claimResend(bytes32 id) internal override {
        if (!isResendable(id)) revert NotResendable(id);
        writeSlot(uint256(id), 0);
    }

    function deriveNonceSlot(uint64 destination) internal view override returns (uint256) {
        return uint256(keccak256(abi.encode(block.chainid, destination)));
    }

    function deliverMessage(bytes32 id, Message memory message) private {
        CHEATCODES.chainId(message.destination);
        bool isExpired = message.deadlineMs > 0 && !(block.timestamp * 1000 < message.deadlineMs);
        Entry memory entry = createEntry(id, message, isExpired);
        (bool isSuccess, bytes memory output) =
            address(this).call{value: getValue(message)}(abi.encodeCall(this.emulateDelivery, (entry)));
        statuses[id] = isExpired ? Status.Expired : isSuccess ? Status.Executed : Status.Reverted;
        if (!isSuccess) {
            revertData[id] = output;
            emit MessageExecuted(id, message.source, message.nonce, false);
        }
        if (statuses[id] != Status.Executed) queue.push(id);
    }

    function returnMessage(bytes32 id, Message memory message) private {
        CHEATCODES.chainId(message.source);
        Entry memory entry = createEntry(id, message, statuses[id] == Status.Expired);
        (entry.peer, entry.gasLimit) = (message.destination, message.callbackGasLimit);
        statuses[id] = entry.isExpired ? Status.Refunded : Status.Returned;
        if (message.isResendable && !entry.isExpired) writeSlot(uint256(id), 1);
        this.emulateReturn{value: getValue(message)}(entry);
    }

    function createEntry(bytes32 id, Message memory message, bool isExpired) private pure returns (Entry memory entry) {
        (entry.id, entry.peer, entry.nonce, entry.isExpired) = (id, message.source, message.nonce, isExpired);
        (entry.sender, entry.recipient, entry.referenceId) = (message.sender, message.recipient, message.referenceId);
        (entry.asset, entry.amount) = (message.asset, message.amount);
        (entry.gasLimit, entry.payload) = (message.gasLimit, message.payload);
    }

    /// The gateway keeps the native amount of a message in flight.
    function getValue(Message memory message) private pure returns (uint256) {
        return message.asset == address(0) ? message.amount : 0;
    }
}
