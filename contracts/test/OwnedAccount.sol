// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {IERC1271} from "@openzeppelin/contracts/interfaces/IERC1271.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";

/// @notice An ERC-1271 account. It accepts its owner's signature followed by any bytes.
contract OwnedAccount is IERC1271 {
    address private immutable owner;

    constructor(address accountOwner) {
        owner = accountOwner;
    }

    function isValidSignature(bytes32 digest, bytes calldata signature) external view returns (bytes4) {
        return ECDSA.recover(digest, signature[:65]) == owner ? this.isValidSignature.selector : bytes4(0xffffffff);
    }
}
