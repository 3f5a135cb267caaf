// Formats text from clients. An invisible character would hide a difference between two keys, or reverse the rest of a sentence.

// The blank braille pattern is in none of Unicode's classes of invisible characters.
export const INVISIBLE_CHARACTERS = /[\p{Default_Ignorable_Code_Point}\p{Cf}\p{Cc}\p{Zl}\p{Zp}\u2800]/gu;

export const formatCodePoint = (character) => `U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}`;
export const escapeInvisible = (text) => text.replace(INVISIBLE_CHARACTERS, (character) => `<${formatCodePoint(character)}>`);
export const quoteText = (text) => JSON.stringify(escapeInvisible(text));
