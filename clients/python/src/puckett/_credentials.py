"""The credentials of a client, which follow their files."""

import os
import re
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from ._errors import InvalidRequestError
from ._validation import raise_invalid

FilePath = str | os.PathLike[str]


@dataclass(frozen=True)
class Credentials:
    token: str = field(repr=False)
    ca: bytes | None
    """The CA certificate in PEM."""


class CredentialSource:
    """It is thread-safe."""

    def __init__(self, token: str | None, token_file: FilePath | None, ca_file: FilePath | None) -> None:
        if token is None and token_file is None:
            token, token_file = os.environ.get("PUCKETT_TOKEN"), os.environ.get("PUCKETT_TOKEN_FILE")
        self._token, self._token_file, self._ca_file = (token or "").strip(), token_file, ca_file
        self._current = self._read_credentials()

    def reload_credentials(self) -> Credentials:
        """Returns the last valid content of the files, which may be in the middle of a replacement."""
        with suppress(OSError, InvalidRequestError):
            self._current = self._read_credentials()
        return self._current

    def _read_credentials(self) -> Credentials:
        token = self._token
        if not token and self._token_file:
            token = _read_option_file("token_file", self._token_file).decode(errors="replace").strip()
            if not token:
                raise_invalid("token_file", self._token_file, "the path of a file with a token")
        if not re.fullmatch(r"[!-~]*", token):
            raise InvalidRequestError("token has whitespace or a character that is not ASCII")
        ca = None if self._ca_file is None else _read_option_file("ca_file", self._ca_file)
        if ca is not None and b"END CERTIFICATE" not in ca:
            raise_invalid("ca_file", self._ca_file, "the path of a PEM certificate")
        return Credentials(token, ca)


def _read_option_file(option_name: str, path: FilePath) -> bytes:
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise InvalidRequestError(f"cannot read {option_name}: {error}") from error
