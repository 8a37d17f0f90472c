// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {MessageRecipient} from "../src/MessageRecipient.sol";
import {payAsset} from "./Payments.sol";

/// @title Collects the cashback that shops on other rollups send for their buyers
/// @notice It accepts any sender, because it credits only the value that came with the message.
contract Rewards is MessageRecipient {
    mapping(address buyer => mapping(address asset => uint256 amount)) public balances;

    event Rewarded(address indexed buyer, address indexed asset, uint256 amount, uint64 shopChain, address shop);

    function withdrawBalance(address asset) external {
        uint256 amount = balances[msg.sender][asset];
        balances[msg.sender][asset] = 0;
        payAsset(asset, msg.sender, amount);
    }

    function _handleMessage(Message memory message, bytes calldata payload) internal override {
        address buyer = abi.decode(payload, (address));
        balances[buyer][message.asset] += message.amount;
        emit Rewarded(buyer, message.asset, message.amount, message.source, message.sender);
    }
}
