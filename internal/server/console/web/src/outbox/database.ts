/** Awaits one request of IndexedDB. */
export const result = <T>(request: IDBRequest) =>
  new Promise<T>((resolve, reject) => {
    request.onsuccess = () => resolve(request.result as T);
    request.onerror = () => reject(request.error ?? new Error("The device's storage failed."));
  });

export type Tables = { settings: IDBObjectStore; reports: IDBObjectStore };

function openDatabase(name: string) {
  const request = indexedDB.open(name, 1);
  request.onupgradeneeded = () => {
    request.result.createObjectStore("settings");
    request.result.createObjectStore("reports", { keyPath: "seq" }).createIndex("state", "state");
  };
  return result<IDBDatabase>(request);
}

/** Runs one transaction, and resolves once it is on the disk. Work may await only its own requests. */
export async function transact<T>(name: string, mode: IDBTransactionMode, work: (tables: Tables) => Promise<T>) {
  // Safari drops the connections of a page that has been in the background, so none is kept.
  const database = await openDatabase(name);
  const tx = database.transaction(["settings", "reports"], mode, { durability: "strict" });
  database.close();
  const done = new Promise((resolve, reject) => {
    tx.oncomplete = resolve;
    tx.onabort = () => reject(tx.error ?? new Error("The device's storage failed."));
  });
  return (await Promise.all([work({ settings: tx.objectStore("settings"), reports: tx.objectStore("reports") }), done]))[0];
}
