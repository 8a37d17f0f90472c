// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {ITokenSignatures} from "../src/ITokenSignatures.sol";
import {ERC20Emulator} from "./ERC20Emulator.sol";

/// @notice A registered token, with its permits and authorizations. `NAME_HASH_SLOT` holds the hash of its name.
contract TokenEmulator is ERC20Emulator, ITokenSignatures {
    // solhint-disable gas-small-strings, gas-strict-inequalities, not-rely-on-time, func-name-mixedcase
    struct Authorization {
        address from;
        address to;
        uint256 value;
        uint256 validAfter;
        uint256 validBefore;
        bytes32 nonce;
    }

    bytes32 public constant PERMIT_TYPEHASH =
        keccak256("Permit(address owner,address spender,uint256 value,uint256 nonce,uint256 deadline)");
    bytes32 public constant TRANSFER_WITH_AUTHORIZATION_TYPEHASH = keccak256(
        "TransferWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
    );
    bytes32 public constant RECEIVE_WITH_AUTHORIZATION_TYPEHASH = keccak256(
        "ReceiveWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"
    );
    bytes32 public constant CANCEL_AUTHORIZATION_TYPEHASH =
        keccak256("CancelAuthorization(address authorizer,bytes32 nonce)");
    bytes32 private constant DOMAIN_TYPEHASH =
        keccak256("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)");
    uint256 private constant NAME_HASH_SLOT = REGISTRY_SLOT + (1 << 32);
    /// Half the order of secp256k1.
    uint256 private constant MAX_S = 0x7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0;
    bytes4 private constant ERC1271_SELECTOR = 0x1626ba7e;
    uint256 private constant SIGNATURE_GAS = 40_000;
    /// What a node needs for a contract's signature beyond the contract's gas in this EVM: its checker, and its price of
    /// one `ECRECOVER`.
    uint256 private constant CONTRACT_SIGNATURE_GAS = 60_000;

    function permit(address owner, address spender, uint256 value, uint256 deadline, uint8 v, bytes32 r, bytes32 s)
        external
    {
        permit(owner, spender, value, deadline, abi.encodePacked(r, s, v));
    }

    function transferWithAuthorization(
        address from,
        address to,
        uint256 value,
        uint256 validAfter,
        uint256 validBefore,
        bytes32 nonce,
        uint8 v,
        bytes32 r,
        bytes32 s
    ) external {
        Authorization memory authorization = Authorization(from, to, value, validAfter, validBefore, nonce);
        transferAuthorized(TRANSFER_WITH_AUTHORIZATION_TYPEHASH, authorization, abi.encodePacked(r, s, v));
    }

    function transferWithAuthorization(
        address from,
        address to,
        uint256 value,
        uint256 validAfter,
        uint256 validBefore,
        bytes32 nonce,
        bytes calldata signature
    ) external {
        Authorization memory authorization = Authorization(from, to, value, validAfter, validBefore, nonce);
        transferAuthorized(TRANSFER_WITH_AUTHORIZATION_TYPEHASH, authorization, signature);
    }

    function receiveWithAuthorization(
        address from,
        address to,
        uint256 value,
        uint256 validAfter,
        uint256 validBefore,
        bytes32 nonce,
        uint8 v,
        bytes32 r,
        bytes32 s
    ) external {
        Authorization memory authorization = Authorization(from, to, value, validAfter, validBefore, nonce);
        transferAuthorized(RECEIVE_WITH_AUTHORIZATION_TYPEHASH, authorization, abi.encodePacked(r, s, v));
    }

    function receiveWithAuthorization(
        address from,
        address to,
        uint256 value,
        uint256 validAfter,
        uint256 validBefore,
        bytes32 nonce,
        bytes calldata signature
    ) external {
        Authorization memory authorization = Authorization(from, to, value, validAfter, validBefore, nonce);
        transferAuthorized(RECEIVE_WITH_AUTHORIZATION_TYPEHASH, authorization, signature);
    }

    function cancelAuthorization(address authorizer, bytes32 nonce, uint8 v, bytes32 r, bytes32 s) external {
        cancelAuthorization(authorizer, nonce, abi.encodePacked(r, s, v));
    }

    function eip712Domain()
        external
        view
        returns (bytes1, string memory, string memory, uint256, address, bytes32, uint256[] memory)
    {
        (string memory tokenName,) = readNames();
        return (0x0f, tokenName, version(), block.chainid, address(this), 0, new uint256[](0));
    }

    function permit(address owner, address spender, uint256 value, uint256 deadline, bytes memory signature) public {
        uint256 startGas = gasleft();
        if (block.timestamp > deadline) revert ERC2612ExpiredSignature(deadline);
        uint256 nonce = nonces(owner);
        bytes32 structHash = keccak256(abi.encode(PERMIT_TYPEHASH, owner, spender, value, nonce, deadline));
        uint256 operationGas = verifySignature(owner, structHash, signature);
        operationGas += nonce == 0 ? readSlot(REGISTRY_SLOT + 2) : WRITE_GAS;
        operationGas += computeWriteGas(allowance(owner, spender));
        writeSlot(deriveSlot(abi.encodePacked(owner)), nonce + 1);
        setAllowance(owner, spender, value);
        burnGas(startGas, operationGas);
    }

    function cancelAuthorization(address authorizer, bytes32 nonce, bytes memory signature) public {
        uint256 startGas = gasleft();
        bytes32 structHash = keccak256(abi.encode(CANCEL_AUTHORIZATION_TYPEHASH, authorizer, nonce));
        uint256 operationGas = useNonce(authorizer, nonce, structHash, signature);
        emit AuthorizationCanceled(authorizer, nonce);
        burnGas(startGas, operationGas);
    }

    function nonces(address owner) public view returns (uint256) {
        return readSlot(deriveSlot(abi.encodePacked(owner)));
    }

    function authorizationState(address authorizer, bytes32 nonce) public view returns (bool) {
        return readSlot(deriveSlot(abi.encodePacked(authorizer, nonce))) != 0;
    }

    function DOMAIN_SEPARATOR() public view returns (bytes32) {
        bytes32 versionHash = keccak256(bytes(version()));
        return keccak256(abi.encode(DOMAIN_TYPEHASH, readSlot(NAME_HASH_SLOT), versionHash, block.chainid, this));
    }

    function version() public pure returns (string memory) {
        return "1";
    }

    function transferAuthorized(bytes32 typeHash, Authorization memory message, bytes memory signature) private {
        uint256 startGas = gasleft();
        if (typeHash == RECEIVE_WITH_AUTHORIZATION_TYPEHASH && msg.sender != message.to) {
            revert CallerIsNotPayee(msg.sender, message.to);
        }
        if (block.timestamp <= message.validAfter) revert AuthorizationNotYetValid(message.validAfter);
        if (block.timestamp >= message.validBefore) revert AuthorizationExpired(message.validBefore);
        uint256 operationGas =
            useNonce(message.from, message.nonce, keccak256(abi.encode(typeHash, message)), signature);
        operationGas += computeWriteGas(balanceOf(message.to));
        emit AuthorizationUsed(message.from, message.nonce);
        moveBalance(message.from, message.to, message.value);
        burnGas(startGas, operationGas);
    }

    /// Returns the gas of this on a node.
    function useNonce(address authorizer, bytes32 nonce, bytes32 structHash, bytes memory signature)
        private
        returns (uint256 operationGas)
    {
        if (authorizationState(authorizer, nonce)) revert AuthorizationAlreadyUsed(authorizer, nonce);
        operationGas = verifySignature(authorizer, structHash, signature) + readSlot(REGISTRY_SLOT + 2);
        writeSlot(deriveSlot(abi.encodePacked(authorizer, nonce)), 1);
    }

    /// Returns the gas of this on a node.
    function verifySignature(address signer, bytes32 structHash, bytes memory signature)
        private
        view
        returns (uint256)
    {
        bytes32 digest = keccak256(abi.encodePacked("\x19\x01", DOMAIN_SEPARATOR(), structHash));
        if (signature.length == 65 && signer != address(0)) {
            (bytes32 r, bytes32 s) = abi.decode(signature, (bytes32, bytes32));
            if (uint256(s) <= MAX_S && ecrecover(digest, uint8(signature[64]), r, s) == signer) return SIGNATURE_GAS;
        }
        if (signer.code.length == 0) revert InvalidSignature(signer);
        uint256 startGas = gasleft();
        (bool isSuccess, bytes memory output) =
            signer.staticcall(abi.encodeWithSelector(ERC1271_SELECTOR, digest, signature));
        if (!isSuccess || output.length < 32 || bytes32(output) != ERC1271_SELECTOR) revert InvalidSignature(signer);
        // A node can have charged less, and the replay of its transaction must still succeed.
        uint256 surcharge = gasleft() > 3 * CONTRACT_SIGNATURE_GAS ? CONTRACT_SIGNATURE_GAS : 0;
        return SIGNATURE_GAS + startGas - gasleft() + surcharge;
    }

    /// The same as the nodes' `derive_permit_nonce_slot` and `derive_authorization_slot`.
    function deriveSlot(bytes memory fields) private pure returns (uint256) {
        return uint256(keccak256(fields)) | (1 << 255);
    }
}
