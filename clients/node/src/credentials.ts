import { readFileSync } from "node:fs";
import { InvalidRequestError } from "./errors.js";
import { throwInvalid } from "./validation.js";

export interface CredentialOptions {
  /** The default is the content of `tokenFile`, or else the environment variable PUCKETT_TOKEN. */
  readonly token?: string | undefined;
  /** The path of a file with the token. The client follows its changes. The default is PUCKETT_TOKEN_FILE. */
  readonly tokenFile?: string | undefined;
  /** The path of the cluster's ca.pem, for https URLs. The client follows its changes. */
  readonly caFile?: string | undefined;
}

export interface Credentials {
  readonly token: string;
  /** The CA certificate in PEM. */
  readonly ca: string | undefined;
}

/** The credentials of a client, which follow their files. */
export class CredentialSource {
  readonly #options: CredentialOptions;
  #current: Credentials;

  constructor({ token, tokenFile, caFile }: CredentialOptions) {
    if (token === undefined && tokenFile === undefined)
      [token, tokenFile] = [process.env.PUCKETT_TOKEN, process.env.PUCKETT_TOKEN_FILE];
    this.#options = { token, tokenFile, caFile };
    this.#current = readCredentials(this.#options);
  }

  /** Returns the same object until the files have another valid content. */
  reloadCredentials(): Credentials {
    try {
      const { token, ca } = readCredentials(this.#options);
      if (token !== this.#current.token || ca !== this.#current.ca) this.#current = { token, ca };
    } catch {
      // A file may be in the middle of a replacement.
    }
    return this.#current;
  }
}

function readCredentials({ token = "", tokenFile, caFile }: CredentialOptions): Credentials {
  if (!token && tokenFile)
    token =
      readOptionFile("tokenFile", tokenFile).trim() || throwInvalid("tokenFile", tokenFile, "the path of a file with a token");
  if (!/^[!-~]*$/.test(token.trim())) throw new InvalidRequestError("token has whitespace or a character that is not ASCII");
  const ca = caFile === undefined ? undefined : readOptionFile("caFile", caFile);
  if (ca?.includes("END CERTIFICATE") === false) throwInvalid("caFile", caFile, "the path of a PEM certificate");
  return { token: token.trim(), ca };
}

function readOptionFile(optionName: string, path: string): string {
  try {
    return readFileSync(path, "utf8");
  } catch (cause) {
    throw new InvalidRequestError(`cannot read ${optionName}: ${(cause as Error).message}`, { cause });
  }
}
