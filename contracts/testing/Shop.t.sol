// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {TokenEmulator} from "../emulators/TokenEmulator.sol";
import {Rewards} from "../examples/Rewards.sol";
import {Shop} from "../examples/Shop.sol";
import {GATEWAY, IGateway} from "../src/IGateway.sol";
import {InterlaneTest} from "./InterlaneTest.sol";
import {MockGateway} from "./MockGateway.sol";

/// @title An example of `InterlaneTest`. The test contract is the buyer.
contract ShopTest is InterlaneTest {
    // solhint-disable check-send-result
    uint64 private constant BUYER_CHAIN = 1001;
    uint64 private constant SHOP_CHAIN = 1002;
    uint64 private constant REWARDS_CHAIN = 1003;
    uint256 private constant PRICE = 500;

    TokenEmulator private token;
    Rewards private rewards;
    Shop private shop;

    function setUp() external {
        addChain(REWARDS_CHAIN);
        rewards = new Rewards();
        addChain(SHOP_CHAIN);
        token = addToken("USDC", 6);
        shop = new Shop(address(token), PRICE, REWARDS_CHAIN, address(rewards));
        addChain(BUYER_CHAIN);
        mintToken(token, address(this), PRICE);
    }

    function testPurchaseSendsCashback() external {
        bytes32 id = sendOrder(PRICE, 500_000);
        assert(token.balanceOf(address(this)) == 0);
        relayAll();
        assert(MOCK_GATEWAY.statuses(id) == MockGateway.Status.Executed);
        assert(shop.buyers(7) == address(this));
        assert(rewards.balances(address(this), address(token)) == PRICE / 100);
        assert(keccak256(bytes(token.symbol())) == keccak256("USDC"));
    }

    function testWrongPriceIsReturned() external {
        bytes32 id = sendOrder(PRICE - 1, 500_000);
        relayAll();
        assert(MOCK_GATEWAY.statuses(id) == MockGateway.Status.Returned);
        assert(bytes4(MOCK_GATEWAY.revertData(id)) == Shop.WrongPayment.selector);
        assert(token.balanceOf(address(this)) == PRICE);
    }

    function testPurchaseWithoutEnoughGasIsReturned() external {
        bytes32 id = sendOrder(PRICE, 50_000);
        relayAll();
        assert(MOCK_GATEWAY.statuses(id) == MockGateway.Status.Returned);
    }

    function testExpiredCashbackReachesTheCallback() external {
        sendOrder(PRICE, 500_000);
        relayNext();
        bytes32 cashbackId = MOCK_GATEWAY.lastMessageId();
        warpToDeadline(cashbackId);
        relayAll();
        assert(MOCK_GATEWAY.statuses(cashbackId) == MockGateway.Status.Refunded);
        assert(shop.balances(address(this)) == PRICE);
    }

    function testNativePaymentRunsNoCodeOfItsRecipient() external {
        GATEWAY.send{value: 9}(SHOP_CHAIN, address(shop), address(0), 9, 0, 0, "");
        relayAll();
        assert(address(shop).balance == 9);
    }

    function testPastDeadlineIsRefused() external {
        try GATEWAY.send(SHOP_CHAIN, address(shop), address(0), 0, 1, 0, "") {
            assert(false);
        } catch (bytes memory data) {
            assert(bytes4(data) == IGateway.DeadlinePassed.selector);
        }
    }

    function testRevertedMessageIsResentOnce() external {
        bytes memory recipient = abi.encodePacked(hex"0001000002", uint16(SHOP_CHAIN), uint8(20), shop);
        bytes32 id = GATEWAY.sendMessage(recipient, "", new bytes[](0));
        relayAll();
        assert(GATEWAY.isResendable(id));
        GATEWAY.resend(SHOP_CHAIN, 0, address(this), address(shop), 0, 500_000, "", 600_000);
        assert(!GATEWAY.isResendable(id) && MOCK_GATEWAY.countQueued() == 1);
    }

    function sendOrder(uint256 amount, uint64 gasLimit) private returns (bytes32) {
        return GATEWAY.send(SHOP_CHAIN, address(shop), address(token), amount, 0, gasLimit, abi.encode(7));
    }
}
