// An OpenID provider for tests: node provider.js REDIRECT_URI...
// It prints its address. Whoever types a login such as ann+duty is ann, in the group duty.
import { createServer } from "node:http";
import Provider from "oidc-provider";

const server = createServer().listen(0, "127.0.0.1", () => {
  const issuer = `http://127.0.0.1:${server.address().port}`;
  const provider = new Provider(issuer, {
    clients: [{ client_id: "entente", client_secret: "the client's secret", redirect_uris: process.argv.slice(2) }],
    claims: { email: ["email"], profile: ["groups"] },
    pkce: { required: () => true },
    findAccount(_, sub) {
      const [name, ...groups] = sub.split("+");
      return { accountId: sub, claims: () => ({ sub, email: `${name}@example.gov`, groups }) };
    },
  });
  // Its own pages would fetch a font from elsewhere.
  provider.use(async (ctx, next) => (await next(), ctx.type === "text/html" && (ctx.body = ctx.body.replace(/@import.*/, ""))));
  server.on("request", provider.callback());
  console.log(issuer);
});
