// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {GATEWAY} from "../src/IGateway.sol";
import {IReturnCallback} from "../src/IReturnCallback.sol";
import {MessageRecipient} from "../src/MessageRecipient.sol";
import {payAsset} from "./Payments.sol";

/// @title A shop that is paid from any chain, and sends 1% of each purchase to a rewards contract on another rollup
/// @notice To buy, `send` the price with `abi.encode(orderId)` as the payload and 500,000 gas. A refused purchase
/// reverts, so the buyer gets the payment back. A cashback that comes back can be withdrawn here.
contract Shop is MessageRecipient, IReturnCallback {
    /// @dev One storage slot, which `isAllocated` keeps nonzero while the balance is 0.
    struct Account {
        uint248 balance;
        bool isAllocated;
    }

    uint64 private constant REWARDS_GAS = 100_000;
    /// @dev Suffices at the highest gas costs that governors can set, because the callback adds no storage slot.
    uint64 private constant CALLBACK_GAS = 80_000;
    uint256 private constant CASHBACK_LIFETIME = 1 hours;

    address public immutable merchant = msg.sender;
    address public immutable asset;
    uint256 public immutable price;
    uint64 public immutable rewardsChain;
    address public immutable rewards;

    mapping(uint256 orderId => address buyer) public buyers;
    mapping(address holder => Account account) private accounts;
    mapping(bytes32 messageId => address buyer) private cashbackOwners;

    event Purchased(uint256 indexed orderId, uint64 source, address indexed buyer, bytes32 cashbackMessageId);
    event CashbackReturned(address indexed buyer, uint256 amount, bool expired);

    error WrongPayment(address asset, uint256 amount, uint256 price);
    error OrderAlreadyPaid(uint256 orderId);

    constructor(address asset_, uint256 price_, uint64 rewardsChain_, address rewards_) {
        (asset, price, rewardsChain, rewards) = (asset_, price_, rewardsChain_, rewards_);
    }

    function onMessageReturned(bytes32 messageId, uint64, address, uint256 amount, bool expired) external onlyGateway {
        address buyer = cashbackOwners[messageId];
        accounts[buyer].balance += uint248(amount);
        emit CashbackReturned(buyer, amount, expired);
    }

    function withdrawBalance() external {
        uint256 amount = accounts[msg.sender].balance;
        accounts[msg.sender].balance = 0;
        payAsset(asset, msg.sender, amount);
    }

    /// @notice Returns what the merchant or a buyer can withdraw.
    function balances(address account) external view returns (uint256 amount) {
        return accounts[account].balance;
    }

    function _handleMessage(Message memory message, bytes calldata payload) internal override {
        require(message.asset == asset && message.amount == price, WrongPayment(message.asset, message.amount, price));
        uint256 orderId = abi.decode(payload, (uint256));
        require(buyers[orderId] == address(0), OrderAlreadyPaid(orderId));
        buyers[orderId] = message.sender;

        uint256 cashback = price / 100;
        accounts[merchant].balance += uint248(price - cashback);
        emit Purchased(orderId, message.source, message.sender, _sendCashback(message.sender, cashback));
    }

    function _sendCashback(address buyer, uint256 amount) private returns (bytes32 messageId) {
        uint64 deadlineMs = uint64((block.timestamp + CASHBACK_LIFETIME) * 1000);
        messageId = GATEWAY.sendWithCallback{value: asset == address(0) ? amount : 0}(
            rewardsChain, rewards, asset, amount, deadlineMs, REWARDS_GAS, abi.encode(buyer), CALLBACK_GAS
        );
        cashbackOwners[messageId] = buyer;
        accounts[buyer].isAllocated = true;
    }
}
