// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {IGateway} from "../src/IGateway.sol";
import {IReturnCallback} from "../src/IReturnCallback.sol";
import {Emulator} from "./Emulator.sol";
import {IEmulatedGateway} from "./IEmulatedGateway.sol";
import {TokenEmulator} from "./TokenEmulator.sol";

/// @notice The part of the gateway's emulation that executes arriving messages and returns.
abstract contract InboxEmulator is Emulator, IGateway, IEmulatedGateway {
    // solhint-disable avoid-low-level-calls, gas-small-strings, no-inline-assembly
    bytes4 private constant RECEIVE_MESSAGE = bytes4(keccak256("receiveMessage(bytes32,bytes,bytes)"));
    /// What the EVM adds to the gas of a call with a value.
    uint256 private constant CALL_STIPEND = 2300;

    bytes32 private transient currentId;
    uint64 private transient currentSource;
    address private transient currentSender;
    address private transient currentRecipient;
    address private transient currentAsset;
    uint256 private transient currentAmount;

    modifier onlyGateway() {
        if (msg.sender != address(this)) revert InvalidCallData();
        _;
    }

    function emulateDelivery(Entry calldata entry) external payable onlyGateway {
        if (entry.isExpired) {
            emit MessageExpired(entry.id, entry.peer, entry.nonce);
            return;
        }
        if (entry.gasLimit == 0 || entry.asset != address(0)) creditAsset(entry.asset, entry.recipient, entry.amount);
        if (entry.gasLimit > 0) callRecipient(entry);
        emitPayment(entry, true);
        emit MessageExecuted(entry.id, entry.peer, entry.nonce, true);
    }

    function emulateReturn(Entry calldata entry) external payable onlyGateway {
        creditAsset(entry.asset, entry.sender, entry.amount);
        if (entry.gasLimit > 0) {
            bytes memory input = abi.encodeCall(
                IReturnCallback.onMessageReturned, (entry.id, entry.peer, entry.asset, entry.amount, entry.isExpired)
            );
            // A callback's failure changes nothing.
            (bool isSuccess,) = entry.sender.call{gas: entry.gasLimit}(input);
            isSuccess;
        }
        emitPayment(entry, false);
        if (entry.isExpired) emit MessageRefunded(entry.id, entry.peer, entry.nonce);
        else emit ValueReturned(entry.id, entry.peer, entry.nonce);
    }

    function getCurrentMessage() external view returns (bytes32, uint64, address, address, address, uint256) {
        if (currentRecipient == address(0)) revert NoCurrentMessage();
        return (currentId, currentSource, currentSender, currentRecipient, currentAsset, currentAmount);
    }

    function creditAsset(address asset, address holder, uint256 amount) internal {
        if (asset != address(0)) TokenEmulator(asset).creditMessage(holder, amount);
        else if (holder.code.length == 0) payable(holder).transfer(amount);
        else if (amount > 0) payContract(holder, amount);
    }

    /// Returns the canonical ERC-7930 address.
    function encodeAddress(uint64 chainId, address account) internal pure returns (bytes memory) {
        bytes memory chainBytes;
        for (; chainId > 0; chainId >>= 8) {
            chainBytes = abi.encodePacked(uint8(chainId), chainBytes);
        }
        return abi.encodePacked(hex"00010000", uint8(chainBytes.length), chainBytes, uint8(20), account);
    }

    /// Runs no code of `holder`: it creates a contract whose constructor is `PUSH20 holder SELFDESTRUCT`.
    function payContract(address holder, uint256 amount) private {
        bytes memory code = abi.encodePacked(hex"73", holder, hex"ff");
        assembly ("memory-safe") {
            pop(create(amount, add(code, 32), mload(code)))
        }
    }

    function callRecipient(Entry calldata entry) private {
        if (entry.recipient.code.length == 0) revert RecipientHasNoCode(entry.recipient);
        (currentId, currentSource, currentSender) = (entry.id, entry.peer, entry.sender);
        (currentRecipient, currentAsset, currentAmount) = (entry.recipient, entry.asset, entry.amount);
        bytes memory sender = encodeAddress(entry.peer, entry.sender);
        bytes memory input = abi.encodeWithSelector(RECEIVE_MESSAGE, entry.id, sender, entry.payload);
        uint256 gasLimit = entry.gasLimit - (msg.value > 0 && entry.gasLimit > CALL_STIPEND ? CALL_STIPEND : 0);
        (bool isSuccess, bytes memory output) = entry.recipient.call{gas: gasLimit, value: msg.value}(input);
        currentRecipient = address(0);
        if (!isSuccess) {
            assembly ("memory-safe") {
                revert(add(output, 32), mload(output))
            }
        }
        if (output.length < 32 || bytes32(output) != RECEIVE_MESSAGE) revert UnexpectedReturnValue();
    }

    function emitPayment(Entry memory entry, bool isDelivered) private {
        if (isDelivered) {
            emit PaymentDelivered(
                entry.id, entry.recipient, entry.referenceId, entry.peer, entry.sender, entry.asset, entry.amount
            );
        } else {
            emit PaymentReturned(
                entry.id, entry.sender, entry.referenceId, entry.peer, entry.recipient, entry.asset, entry.amount
            );
        }
    }
}
