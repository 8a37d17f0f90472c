// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {ERC7786Recipient} from "@openzeppelin/contracts/crosschain/ERC7786Recipient.sol";
import {InteroperableAddress} from "@openzeppelin/contracts/utils/draft-InteroperableAddress.sol";
import {GATEWAY} from "../src/IGateway.sol";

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
