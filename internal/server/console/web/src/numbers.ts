/** Says how to type a number such as 1,200 or 1.200, whose mark may part thousands or a fraction. It is undefined for any other text. */
export const twoWays = (text: string) => (/^-?[1-9]\d{0,2}[.,]\d{3}$/.test(text)
  ? `That can be read in two ways. Type ${text.replace(/[.,]/, "")}, with no mark between thousands, or ${text}0 for the fraction.`
  : undefined);
