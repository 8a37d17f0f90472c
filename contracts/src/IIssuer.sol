// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

/// @title What the token of an asset with issuer keys has on the base ledger, from rules version 4
/// @notice An order is an EIP-712 message in the token's domain. It executes once, in the order of the nonces, while
/// `block.timestamp <= deadline`. Its signatures are 65 bytes each, in any order, from a threshold of the current keys.
interface IIssuer {
    // solhint-disable gas-struct-packing
    struct Mint {
        address to;
        uint256 amount;
        uint256 nonce;
        uint256 deadline;
        bytes32 networkId;
    }

    struct Burn {
        address from;
        uint256 amount;
        uint256 nonce;
        uint256 deadline;
        bytes32 networkId;
    }

    struct SetIssuerKeys {
        address[] signers;
        uint16 threshold;
        uint256 nonce;
        uint256 deadline;
        bytes32 networkId;
    }

    event Minted(address indexed to, uint256 amount, uint256 nonce);
    event Burned(address indexed from, uint256 amount, uint256 nonce);
    event IssuerKeysSet(address[] signers, uint16 threshold, uint256 nonce);

    error FixedSupply();
    error WrongNetwork(bytes32 expected, bytes32 actual);
    error WrongOrderNonce(uint256 expected, uint256 actual);
    error OrderExpired(uint256 deadline);
    /// @notice The signature at `index` is malformed, repeats a signer, or is not from a key that this order needs.
    error InvalidOrderSignature(uint256 index);
    error TooFewSignatures(uint256 expected, uint256 actual);
    error AddedKeyHasNotSigned(address signer);
    error InvalidIssuerKeys();
    error CallerIsNotHolder(address caller, address holder);
    error SupplyLimitExceeded(uint256 amount, uint256 available);

    /// @notice Anyone can call it.
    function mint(Mint calldata order, bytes[] calldata signatures) external;
    /// @notice Only `order.from` can call it, so the keys cannot take a holder's balance.
    function burn(Burn calldata order, bytes[] calldata signatures) external;
    /// @notice Anyone can call it. Each added key must sign too.
    function setIssuerKeys(SetIssuerKeys calldata order, bytes[] calldata signatures) external;

    /// @notice `nonce` and `networkId` are those of the next order. `minted` and `burned` wrap at 2^128.
    function getIssuer()
        external
        view
        returns (
            address[] memory signers,
            uint16 threshold,
            uint256 nonce,
            bytes32 networkId,
            uint256 minted,
            uint256 burned
        );
}
