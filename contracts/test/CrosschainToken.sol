// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {CrosschainLinked} from "@openzeppelin/contracts/crosschain/CrosschainLinked.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {ERC20Crosschain} from "@openzeppelin/contracts/token/ERC20/extensions/ERC20Crosschain.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";
import {GATEWAY} from "../src/IGateway.sol";

/// @title OpenZeppelin's ERC20Crosschain, unmodified
contract CrosschainToken is ERC20Crosschain {
    address private immutable owner = msg.sender;

    error CallerIsNotOwner(address caller);

    constructor(uint256 initialSupply) ERC20("Crosschain Token", "XCT") CrosschainLinked(new Link[](0)) {
        _mint(msg.sender, initialSupply);
    }

    function linkToken(uint64 chainId, address token) external {
        require(msg.sender == owner, CallerIsNotOwner(msg.sender));
        _setLink(address(GATEWAY), InteroperableAddress.formatEvmV1(chainId, token), false);
    }
}
