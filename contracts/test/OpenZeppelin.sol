// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {ERC7786Recipient} from "@openzeppelin/contracts/crosschain/ERC7786Recipient.sol";
import {CrosschainLinked} from "@openzeppelin/contracts/crosschain/CrosschainLinked.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Crosschain} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Crosschain.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";
import {GATEWAY} from "../src/IGateway.sol";

/// @title OpenZeppelin's ERC20Crosschain, unmodified
contract CrosschainToken is ERC20Crosschain {
    address private immutable owner = msg.sender;

    constructor(uint256 initialSupply) ERC20("Crosschain Token", "XCT") CrosschainLinked(new Link[](0)) {
        _mint(msg.sender, initialSupply);
    }

    function linkToken(uint64 chainId, address token) external {
        require(msg.sender == owner, "caller is not the owner");
        _setLink(address(GATEWAY), InteroperableAddress.formatEvmV1(chainId, token), false);
    }
}

/// @title OpenZeppelin's ERC7786Recipient, unmodified
contract LoggingRecipient is ERC7786Recipient {
    event MessageReceived(bytes32 receiveId, uint256 source, address sender, bytes payload, uint256 value);

    function _isAuthorizedGateway(address gateway, bytes calldata) internal pure override returns (bool) {
        return gateway == address(GATEWAY);
    }

    function _processMessage(address, bytes32 receiveId, bytes calldata sender, bytes calldata payload)
        internal
        override
    {
        (uint256 source, address account) = InteroperableAddress.parseEvmV1Calldata(sender);
        emit MessageReceived(receiveId, source, account, payload, msg.value);
    }
}
