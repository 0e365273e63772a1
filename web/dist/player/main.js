var o=500;export{o as SLOT};
